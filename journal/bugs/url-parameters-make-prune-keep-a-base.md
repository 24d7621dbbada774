# Prune kept a base for good if its increment's URL had other parameters

- **Found by:** an independent test of the back references. The increment was written to `s3://bucket/root/increment?region=us-east-1`, and its base named without parameters.
- **Cause:** `blob.FindRelative` took two URLs for one bucket only if their queries were equal. So the back reference was absolute, and counted as outside the root.
- **Fix:** a bucket is its name and its endpoint, from the URL or else from the environment.
- **Test:** `TestPruneRecognizesAnIncrementUnderItsRootByTheEndpointAlone`.
- **Cost:** none. An endpoint from a shared AWS configuration file still differs from the same one in a URL, which keeps the base until `--ignore-dependent`.
