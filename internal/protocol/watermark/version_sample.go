package watermark

import "github.com/telwick/telwick/position"

const versionSampleSize = 256

// VersionSample holds the versions of marks at evenly spaced positions, and 0 where they have none.
type VersionSample []uint64

// SampleVersions returns nil if m is empty.
func (m Marks) SampleVersions() VersionSample {
	if len(m) == 0 {
		return nil
	}
	sample := make(VersionSample, versionSampleSize)
	for index := range sample {
		sample[index] = m.Find(position.Segment(uint64(index), versionSampleSize).Start).Version
	}
	return sample
}

// IsAheadOf reports whether s has a higher version than other somewhere, and a lower one nowhere.
func (s VersionSample) IsAheadOf(other VersionSample) (isAhead bool) {
	for index := range min(len(s), len(other)) {
		switch version, otherVersion := s[index], other[index]; {
		case version == 0 || otherVersion == 0:
		case version < otherVersion:
			return false
		case version > otherVersion:
			isAhead = true
		}
	}
	return isAhead
}
