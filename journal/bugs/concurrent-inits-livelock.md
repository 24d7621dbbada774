# Overlapping calls of `cluster init` could block each other until their timeouts

- **Found by:** `TestOneOfSeveralConcurrentInitsSucceeds`, on a busy machine. All four calls exited 3 after a minute.
- **Cause:** two calls had different coordinators, and each held a node that the other needed. Whenever a coordinator's reservation expired, its own call took it again at once.
- **Fix:** a coordinator gives up its reservation to a call whose coordinator has a lower store ID. That is safe, because it founds a cluster only while it holds the reservation, under the same lock.
- **Test:** `TestOverlappingInitsWithDifferentCoordinatorsDoNotBlockEachOther`.
