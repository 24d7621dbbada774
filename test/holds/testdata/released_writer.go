// This program is built with the client of the last release. It prints the class of each error.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"strings"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/position"
)

func main() {
	store, err := client.New(client.Config{Endpoints: strings.Split(os.Args[1], ",")})
	if err != nil {
		log.Fatal(err)
	}
	ctx, key := context.Background(), []byte(os.Args[2])
	printClass := func(_ any, err error) {
		fmt.Println(errors.Is(err, client.ErrPermissionDenied) && !client.IsRetryable(err))
	}
	printClass(store.Put(ctx, key, nil))
	printClass(nil, store.Delete(ctx, key))
	printClass(store.Batch(ctx, []client.Mutation{{Key: append(key, '2')}, {Key: key}}))
	var run client.Run
	run.Add(key, nil)
	printClass(store.PutRun(ctx, &run, position.OfPrefix(key)))
}
