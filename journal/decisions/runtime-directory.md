# Where the boot marker may lie

## Problem

The marker is evidence only if it cannot be restored with the disk, but the server compared just the text of two paths. With
`--data-dir VOLUME/data --runtime-dir VOLUME/run`, or a link, a rollback of the volume without a reboot restored both. While the
other current replica was down, 100 of 100 acknowledged writes were lost, and the status was healthy. Containers lead to this
layout, because their `/dev/shm` is new at each start.

## Options

| Check | Outcome |
| --- | --- |
| Another device than the data directory's | Two volumes can be restored as a group, and subvolumes of one disk have their own device numbers |
| Warn, and ignore the marker | Safe, but the operator would learn of it in the first outage |
| **Exit unless the file system is tmpfs or ramfs** | Chosen, for the default directory too. No block snapshot includes it |
| **Walk `..` from the directory, and compare inodes** | Chosen for "outside the data directory". The kernel resolves the links. `filepath.Join` had removed a `..` after a link, so the marker's path is no longer cleaned |
| Bind the marker to its inode | Catches a file copy of a volume in memory, which passes both checks above. But the independent check overwrote the marker in place with `cp -a`, and again lost 100 of 100 writes |
| A new inode at each start | Misses a copy that was taken from the running process |
| **Bind it to its inode and its change time** | Chosen in addition. Every write sets that time, and no tool can set it back |

The change time was first rejected on the guess that stores through the mapping keep setting it. On a tmpfs only a page fault
can, so the process touches and locks the page, and then reads the time. A `chown` of the file also makes the next start count as
a reboot, which is safe. A snapshot of memory is not detected: it restores the process too, and no node can tell it from a pause.

The binding is stored after the fields of release 195fd36, which ignores it, so neither an upgrade nor a rollback counts as a reboot.
An upgrade after a rollback does.
macOS has no file system in memory by default, and keeps only the check of the path and the inode.

`telwick dev` and the tests had their markers beside the logs. They now use a temporary directory in `/dev/shm`.
