# Silent nodes starve the histories of available partitions (open)

- **Found by:** an independent test of the clients. Just after two nodes fell silent, most available partitions got no history, so a Python scan missed a restore.
- **Cause:** the requests to silent nodes use up the timeout of `/v1/histories`.
- **Fix left to try:** ask again for incomplete histories during the scan.
- **Test:** none yet.
