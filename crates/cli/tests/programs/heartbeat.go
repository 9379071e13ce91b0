// A heartbeat of 100 ms, beside a goroutine that computes for good. It fails if a lease of 500 ms runs out.
package main

import (
	"log"
	"runtime"
	"time"
)

func main() {
	go func() {
		for {
		}
	}()
	for range [15]int{} {
		last := time.Now()
		time.Sleep(100 * time.Millisecond)
		runtime.GC()
		if gap := time.Since(last); gap > 500*time.Millisecond {
			log.Fatal("no heartbeat for ", gap)
		}
	}
}
