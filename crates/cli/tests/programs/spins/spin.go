// Two goroutines take turns by spinning. It prints the nanoseconds of a hand-over.
package main

import (
	"fmt"
	"sync/atomic"
	"time"
)

const turns = 2000

var turn atomic.Int64

func take(first int64) {
	for mine := first; mine < turns; mine += 2 {
		for turn.Load() != mine {
		}
		turn.Add(1)
	}
}

func main() {
	began := time.Now()
	go take(0)
	take(1)
	fmt.Println(time.Since(began).Nanoseconds() / turns)
}
