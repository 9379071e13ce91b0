// Several goroutines add to a set that is a file of the member db, which then loses power.
// Its argument is the command that follows each write, such as sync.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"strings"
	"sync"

	"lockstep/guest"
)

func main() {
	ctx, history := context.Background(), guest.Open("items", guest.Settings{Model: "set"})
	add := func(client *guest.Client, item string) error {
		_, err := client.Do(guest.Operation{F: "add", Value: item}, func() (any, error) {
			return guest.Exec(ctx, "db", "sh", "-c", "echo "+item+" >> /items; "+os.Args[1])
		})
		return err
	}
	var group sync.WaitGroup
	for nth := range 4 {
		group.Add(1)
		go func() {
			defer group.Done()
			must(add(history.Client("db"), fmt.Sprint("item", nth)))
		}()
	}
	group.Wait()

	client := history.Client("db")
	must(guest.Fault("kill = %q, lose_unsynced = true", "db"))
	if err := add(client, "late"); !errors.Is(err, guest.ErrUnreachable) {
		log.Fatal("a member that is off gave ", err)
	}
	if guest.Fault("kill = %q", "nobody") == nil {
		log.Fatal("a fault on nobody was not refused")
	}
	_, _ = client.Do(guest.Operation{F: "add", Value: "refused"}, func() (any, error) { return nil, guest.ErrNotDone })
	must(guest.Fault(`restart = "db"`))
	_, err := client.Do(guest.Operation{F: "read"}, func() (any, error) {
		text, err := guest.Exec(ctx, "db", "sh", "-c", "touch /items; cat /items")
		return strings.Fields(text), err
	})
	must(err)
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
