package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"slices"

	"github.com/telwick/telwick/internal/job/blob"
)

// maxDependentCount bounds the back references of one export.
const maxDependentCount = 10_000

// dependentName matches a back reference: a file in a base that holds the location of an increment or a
// continuous backup, relative where possible. The numbers have no gap, so a prune reads them without a listing, which can omit an export.
var dependentName = regexp.MustCompile(`^dependent-\d+$`)

func formatDependentName(index int) string { return fmt.Sprintf("dependent-%d", index) }

// ReadDependents returns the locations that the back references of base name. They may hold no export any more. A reference that
// only another user can read names base itself: no restore needs it, and a prune adds it again.
func ReadDependents(ctx context.Context, base blob.Directory) (locations []string, err error) {
	for index := range maxDependentCount {
		reference, err := readDocument(ctx, base.Store, formatDependentName(index))
		if errors.Is(err, fs.ErrNotExist) {
			break
		} else if err != nil && !errors.Is(err, fs.ErrPermission) {
			return nil, err
		}
		location, err := blob.Resolve(base.Location, string(reference))
		if err != nil {
			return nil, err
		}
		locations = append(locations, location)
	}
	return locations, nil
}

// AddDependent stores a back reference to location in base, unless it has one.
func AddDependent(ctx context.Context, base blob.Directory, location string) error {
	reference, err := blob.FindRelative(base.Location, location)
	if err != nil {
		return err
	}
	if location, err = blob.Resolve(base.Location, reference); err != nil {
		return err
	}
	// Each conflict means that another writer has taken the index, so the count of references bounds the loop.
	for minIndex := 0; ; {
		locations, err := ReadDependents(ctx, base)
		switch {
		case err != nil || slices.Contains(locations, location):
			return err
		case len(locations) == maxDependentCount:
			return fmt.Errorf("%s has reached the limit of %d back references", base, maxDependentCount)
		case len(locations) < minIndex:
			return fmt.Errorf("%s of %s exists, but cannot be read", formatDependentName(len(locations)), base)
		}
		minIndex = len(locations) + 1
		if err := blob.WriteFile(ctx, base.Store, formatDependentName(len(locations)), []byte(reference)); !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
}

// AddDependent stores a back reference from e to the export at location.
func (e *Export) AddDependent(ctx context.Context, location string) error {
	return AddDependent(ctx, blob.Directory{Store: e.Store, Location: e.location}, location)
}
