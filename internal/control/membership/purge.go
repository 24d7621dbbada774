package membership

import (
	"time"

	"github.com/telwick/telwick/internal/control/setting"
)

// GetPurgeAfter returns the setting purge-after.
func (m *Member) GetPurgeAfter() time.Duration { return setting.PurgeAfter.Get(m.relay.Table) }
