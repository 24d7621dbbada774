package identity

import (
	"errors"
	"fmt"

	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/internal/protocol/pb"
)

// ErrOutdatedBinary reports that the cluster requires a feature level that this build lacks.
var ErrOutdatedBinary = errors.New("this binary is too old for its cluster")

// GetFeatureLevel returns the level that the node may use. It never falls.
func (s *Store) GetFeatureLevel() feature.Level {
	return feature.Level(s.GetState().FeatureLevels.GetActive())
}

// GetSupportedFeatureLevel returns the newest level of this build.
func (s *Store) GetSupportedFeatureLevel() uint32 { return s.supportedLevel }

// GetLowestFeatureLevel returns the lowest level at which this build runs, which is the newest of the preceding release.
func (s *Store) GetLowestFeatureLevel() uint32 { return s.supportedLevel - 1 }

// RaiseFeatureLevels stores the cluster's levels, and lowers none. Once it returns nil, no binary
// below levels.Required opens the data directory.
func (s *Store) RaiseFeatureLevels(levels *pb.FeatureLevels) error {
	if s.GetState().FeatureLevels.Includes(levels) {
		return nil
	}
	return s.Update(func(state *pb.MemberState) error {
		state.FeatureLevels = state.FeatureLevels.Merge(levels)
		return nil
	})
}

// writeIdentityFile adds the required level to the format version, which every release checks before it opens other data.
func (s *Store) writeIdentityFile(state *pb.MemberState) error {
	requiredLevel := state.FeatureLevels.GetRequired()
	if requiredLevel > s.supportedLevel {
		return fmt.Errorf("%w: it supports feature level %d, and the cluster requires level %d", ErrOutdatedBinary, s.supportedLevel, requiredLevel)
	}
	if s.config.MarkLevel != nil && requiredLevel > s.GetState().GetFeatureLevels().GetRequired() {
		if err := s.config.MarkLevel(feature.Level(requiredLevel)); err != nil {
			return err
		}
	}
	return s.writeFile(identityFileName, baseFormatVersion+requiredLevel, state)
}
