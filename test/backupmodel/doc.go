// Package backupmodel kills or pauses a backup at each of its requests, and removes or damages each of its files, on virtual
// time. Every reader must then agree, and a partial import must restore or report whatever was committed.
package backupmodel
