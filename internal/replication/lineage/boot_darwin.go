package lineage

import "golang.org/x/sys/unix"

// DefaultMarkerDirectory is writable for every user.
const DefaultMarkerDirectory = "/tmp"

func readBootID() (string, error) { return unix.Sysctl("kern.bootsessionuuid") }
