// Loads etcd at a fixed rate, with a few hot keys, and checks that no read is older than a finished write.
//
// usage: load SECONDS REQUESTS_PER_SECOND HOST:PORT...
package main

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"math/rand"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

var client = http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{MaxIdleConnsPerHost: 64}}

// call returns the revision at which the member answered.
func call(member, operation string, key uint64) (int64, error) {
	name := base64.StdEncoding.EncodeToString(fmt.Appendf(nil, "key%d", key))
	body := fmt.Sprintf(`{"key": %q, "value": %q}`, name, name)
	reply, err := client.Post("http://"+member+"/v3/kv/"+operation, "application/json", strings.NewReader(body))
	if err != nil {
		return 0, err
	}
	defer reply.Body.Close()
	text, err := io.ReadAll(reply.Body)
	var answer struct{ Header struct{ Revision string } }
	if err != nil || json.Unmarshal(text, &answer) != nil || reply.StatusCode != http.StatusOK {
		return 0, fmt.Errorf("%s: %s %v", reply.Status, text, err)
	}
	return strconv.ParseInt(answer.Header.Revision, 10, 64)
}

func main() {
	seconds, _ := strconv.ParseFloat(os.Args[1], 64)
	rate, _ := strconv.ParseFloat(os.Args[2], 64)
	members := os.Args[3:]
	for _, member := range members {
		for _, err := call(member, "put", 0); err != nil; _, err = call(member, "put", 0) {
			time.Sleep(100 * time.Millisecond)
		}
	}

	random := rand.New(rand.NewSource(1))
	keys := rand.NewZipf(random, 1.5, 1, 1000)
	var written atomic.Int64
	var pending sync.WaitGroup
	slots := make(chan struct{}, 64)
	start := time.Now()
	due := start
	for range int(seconds * rate) {
		due = due.Add(time.Duration(random.ExpFloat64() / rate * float64(time.Second)))
		time.Sleep(time.Until(due))
		member, key := members[random.Intn(len(members))], keys.Uint64()
		operation := []string{"put", "range"}[random.Intn(2)]
		slots <- struct{}{}
		pending.Go(func() {
			defer func() { <-slots }()
			floor := written.Load()
			revision, err := call(member, operation, key)
			if err != nil || revision < floor {
				log.Fatalf("FAIL: %s on %s gave revision %d after %d: %v", operation, member, revision, floor, err)
			}
			for seen := floor; seen < revision && !written.CompareAndSwap(seen, revision); {
				seen = written.Load()
			}
		})
	}
	pending.Wait()
	fmt.Printf("PASS %.0f requests a second\n", seconds*rate/time.Since(start).Seconds())
}
