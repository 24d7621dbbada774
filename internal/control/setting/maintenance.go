package setting

import (
	"strings"
	"time"

	"github.com/telwick/telwick/internal/protocol/pb"
)

const (
	// MaintenanceName is stored like a setting, but only `cluster maintenance` changes it.
	MaintenanceName = "maintenance"
	// MaxMaintenanceDuration bounds how long a forgotten maintenance withholds repair.
	MaxMaintenanceDuration = 7 * 24 * time.Hour
)

// Maintenance names the zone whose nodes lead no partition and are not repaired. The zero value names none.
type Maintenance struct {
	Zone    string    `json:"zone"`
	EndTime time.Time `json:"end_time"`
}

// GetMaintenance returns the stored maintenance. The controller deletes it at its end.
func GetMaintenance(source Source) Maintenance {
	timeText, zone, _ := strings.Cut(source.GetSetting(MaintenanceName), " ")
	endTime, err := time.Parse(time.RFC3339, timeText)
	if err != nil {
		return Maintenance{}
	}
	return Maintenance{zone, endTime}
}

// Format returns the value that GetMaintenance reads.
func (m Maintenance) Format() string {
	if m.Zone == "" {
		return ""
	}
	return m.EndTime.UTC().Format(time.RFC3339) + " " + m.Zone
}

// Includes reports whether the nodes of zone are in maintenance.
func (m Maintenance) Includes(zone string) bool { return zone != "" && zone == m.Zone }

// ValidateMaintenance returns an INVALID_ARGUMENT error unless a maintenance can have zone and duration.
func ValidateMaintenance(zone string, duration time.Duration) error {
	if zone == "" {
		return pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "--zone is empty; `telwick cluster status` lists the zones")
	}
	if duration < time.Second || duration > MaxMaintenanceDuration {
		return pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "--duration is %v; it must be from 1s to %v", duration, MaxMaintenanceDuration)
	}
	return nil
}
