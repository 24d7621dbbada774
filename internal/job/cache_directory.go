package job

import (
	"os"
	"os/user"
	"path/filepath"
)

// PrepareCacheDirectory creates the directory in which the user's jobs keep their state.
func PrepareCacheDirectory() (string, error) {
	directory, err := os.UserCacheDir()
	if err != nil { // A scheduler may set no environment.
		account, err := user.Current()
		if err != nil {
			return "", err
		}
		directory = filepath.Join(account.HomeDir, ".cache")
	}
	directory = filepath.Join(directory, "telwick")
	return directory, os.MkdirAll(directory, 0o700)
}
