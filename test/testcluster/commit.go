package testcluster

import (
	"context"
	"encoding/json"
	"net/http"

	"github.com/telwick/telwick/client"
	telwickv1 "github.com/telwick/telwick/proto/telwick/v1"
)

// Committer sends an atomic batch of puts and adds, which may have IfAbsent. Every Store but that of the CLI is one.
type Committer interface {
	Commit(ctx context.Context, mutations []client.Mutation) error
}

func (s goStore) Commit(ctx context.Context, mutations []client.Mutation) error {
	_, err := s.client.Commit(ctx, mutations)
	return err
}

func (s grpcStore) Commit(ctx context.Context, mutations []client.Mutation) error {
	request := &telwickv1.BatchRequest{Atomic: true}
	for _, m := range mutations {
		request.Mutations = append(request.Mutations, &telwickv1.Mutation{Key: m.Key, Value: m.Value, IfAbsent: m.IfAbsent, Add: m.Add})
	}
	_, err := s.stub.Batch(ctx, request)
	return err
}

func (s httpStore) Commit(ctx context.Context, mutations []client.Mutation) error {
	type httpMutation struct {
		Key      []byte `json:"key"`
		Value    []byte `json:"value,omitempty"`
		IfAbsent bool   `json:"if_absent,omitempty"`
		Add      *int64 `json:"add,omitempty,string"`
	}
	var encoded []httpMutation
	for _, m := range mutations {
		encoded = append(encoded, httpMutation{m.Key, m.Value, m.IfAbsent, m.Add})
	}
	body, err := json.Marshal(map[string]any{"atomic": true, "mutations": encoded})
	if err == nil {
		_, err = s.send(ctx, http.MethodPost, "/v1/batch", body)
	}
	return err
}
