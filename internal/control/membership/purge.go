package membership

import (
	"time"

	"github.com/telwick/telwick/internal/control/setting"
)

// GetPurgeAfter returns the setting purge-after.
func (m *Member) GetPurgeAfter() time.Duration { return setting.PurgeAfter.Get(m.relay.Table) }

// GetStorePurgeAfter returns the part of purge-after that cuts leave to the store.
func (m *Member) GetStorePurgeAfter() time.Duration { return setting.GetStorePurgeAfter(m.relay.Table) }

// GetMaxCutAge returns the rest of purge-after.
func (m *Member) GetMaxCutAge() time.Duration { return setting.GetMaxCutAge(m.relay.Table) }
