package admin

import (
	"context"
	"strings"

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
	storeSetting := func() error {
		return c.run(ctx, func(o *operation) error { return callController(o, wire.MethodSetSetting, request) })
	}
	if name != setting.ReadOnly.Name {
		return storeSetting()
	}
	// The partitions enforce the mode. In this order, the setting is on only while all of them do.
	isReadOnly := strings.EqualFold(request.Value, "on")
	if !isReadOnly {
		if err := storeSetting(); err != nil {
			return err
		}
	}
	if err := c.setReadOnly(ctx, isReadOnly); err != nil || !isReadOnly {
		return err
	}
	return storeSetting()
}

// GetSettings returns every setting by name, defaults included. It needs no quorum.
func (c *Client) GetSettings(ctx context.Context) (map[string]string, error) {
	return runOperation(ctx, c, func(o *operation) (map[string]string, error) {
		o.refreshFromController()
		values := map[string]string{}
		for _, definition := range setting.List() {
			values[definition.Name] = definition.GetText(o.router.Table)
		}
		return values, nil
	})
}
