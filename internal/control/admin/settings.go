package admin

import (
	"context"
	"strings"
	"time"

	"github.com/telwick/telwick/internal/control/setting"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
)

// SetSetting stores a setting. It needs a system quorum.
func (c *Client) SetSetting(ctx context.Context, name, value string) error {
	request := &pb.SettingRequest{Name: name, Value: strings.TrimSpace(value)}
	if err := setting.Validate(request.Name, request.Value); err != nil {
		return err
	}
	if name != setting.ReadOnly.Name {
		return c.storeSetting(ctx, request)
	}
	err := c.setReadOnly(ctx, request)
	if pb.HasCode(err, pb.Code_CODE_FAILED_PRECONDITION) {
		return newPendingError("%v", err) // A superseded command is unfinished, and not a negative result.
	}
	return err
}

func (c *Client) storeSetting(ctx context.Context, request *pb.SettingRequest) error {
	err := c.run(ctx, func(o *operation) error { return callController(o, wire.MethodSetSetting, request) })
	// The name is valid in this release. Release 0.3.0 has no other code for a name that it lacks.
	if pb.HasCode(err, pb.Code_CODE_INVALID_ARGUMENT) && strings.Contains(err.Error(), "unknown setting") {
		return pb.Errorf(pb.Code_CODE_FAILED_PRECONDITION, "the controller runs an earlier release, which has no setting %s; upgrade every node first", request.Name)
	}
	return err
}

// controllerTimeout is how long GetSettings waits for an election of the system partition.
const controllerTimeout = 10 * time.Second

// Settings holds every setting by name, defaults included.
type Settings struct {
	Values map[string]string
	// IsConfirmed is false if the values come from one node's copy of the directory, which may lack recent changes.
	IsConfirmed bool
}

// GetSettings asks the controller, and reads the directory without a system quorum.
func (c *Client) GetSettings(ctx context.Context) (Settings, error) {
	return runOperation(ctx, c, func(o *operation) (Settings, error) {
		stored, err := o.fetchSettings()
		settings, source := Settings{Values: map[string]string{}, IsConfirmed: err == nil}, setting.Source(o.router.Table)
		if settings.IsConfirmed {
			source = stored
		}
		for _, definition := range setting.List() {
			settings.Values[definition.Name] = definition.GetText(source)
		}
		return settings, ctx.Err()
	})
}

type storedSettings map[string]string

func (s storedSettings) GetSetting(name string) string { return s[name] }

func (o *operation) fetchSettings() (stored storedSettings, err error) {
	o.resetTimeout(min(o.config.Timeout, controllerTimeout))
	err = o.retry(func() error {
		update, err := callLeader(o, pb.SystemPartitionID, wire.MethodGetSettings, &pb.Empty{})
		stored = update.GetSettings()
		return err
	})
	return stored, err
}
