package importjob

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/job/encryption"
	"github.com/telwick/telwick/internal/job/writejob"
	"github.com/telwick/telwick/internal/kvclient"
)

// standardInputPath is the Location.Path of standard input.
const standardInputPath = "-"

// Location is the input of an import: an export, a text file, a directory of text files, or standard input.
type Location struct {
	Path          string
	StandardInput io.Reader
	// OpenExport is called if IsExport is true. It also returns the identities that encrypt the checkpoint.
	OpenExport func() (*archive.Export, encryption.Identities, error)
	// OpenIntactRounds, unless it is nil, is called if OpenExport has found damage. It opens a continuous backup without its damaged last rounds.
	OpenIntactRounds func() (*archive.Export, error)
}

// IsExport reports whether the location can only be an export.
func (l Location) IsExport() bool {
	if l.Path == standardInputPath || isTextDirectory(l.Path) {
		return false
	}
	info, err := os.Stat(l.Path)
	return blob.IsURL(l.Path) || filepath.Base(l.Path) == archive.ManifestName || (err == nil && info.IsDir())
}

// IsStream reports whether the input can be read only once, so that its import cannot resume.
func (l Location) IsStream() bool {
	info, err := os.Stat(l.Path)
	return l.Path == standardInputPath || (err == nil && !info.IsDir() && !info.Mode().IsRegular())
}

// Import writes the selected records at location to cluster, or resumes doing so.
func Import(ctx context.Context, cluster *kvclient.Client, location Location, options ImportOptions) (result ImportResult, err error) {
	switch isExport := location.IsExport(); {
	case isExport && len(options.KeySpec.Fields) > 0:
		return result, job.NewInputError("--key-field applies to local text files, but %s is a Telwick export, an empty directory or a URL", location.Path)
	case isExport:
		return importExportAt(ctx, cluster, location, options)
	case options.Mode == ImportDelete:
		return result, job.NewInputError("--delete applies to an export, and %s is none", location.Path)
	}
	input, name := location.StandardInput, "standard input"
	if location.Path != standardInputPath {
		file, err := os.Open(location.Path)
		if err != nil {
			return result, job.NewInputError("%v", err)
		}
		defer file.Close()
		input, name = file, location.Path
	}
	if err := options.startProcess(ctx, cluster); err != nil {
		return result, err
	}
	if location.Path != standardInputPath && isTextDirectory(location.Path) {
		result, err = importTextDirectory(ctx, cluster, location.Path, options)
	} else {
		result, err = ImportText(ctx, cluster, input, options)
	}
	switch {
	case err == nil:
		return result, nil
	case location.IsStream() && writejob.IsRefusal(err) && !options.DryRun:
		return result, fmt.Errorf("%s: %w; earlier lines may have been imported", name, err)
	}
	return result, fmt.Errorf("%s: %w", name, err)
}

func importExportAt(ctx context.Context, cluster *kvclient.Client, location Location, options ImportOptions) (ImportResult, error) {
	if err := options.startProcess(ctx, cluster); err != nil {
		return ImportResult{}, err
	}
	export, identities, err := location.OpenExport()
	if errors.Is(err, archive.ErrCorrupt) && location.OpenIntactRounds != nil {
		if intact, intactErr := location.OpenIntactRounds(); intactErr == nil && intact.IsContinuous() {
			export, options.latestStateErr, err = intact, err, nil
		}
	}
	if err != nil {
		return ImportResult{}, err
	}
	options.Identities = identities
	return ImportExport(ctx, cluster, export, options)
}
