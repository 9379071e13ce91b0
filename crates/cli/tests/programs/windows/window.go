// Two goroutines read a balance, compute for some 30 microseconds, and write it back. It prints how many updates were lost.
package main

import (
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
)

const rounds = 3000

var balance, sink atomic.Int64

func main() {
	var workers sync.WaitGroup
	for range [2]int{} {
		workers.Add(1)
		go func() {
			defer workers.Done()
			for round := 0; round < rounds; round++ {
				old, value := balance.Load(), int64(round)
				for step := 0; step < 25000; step++ {
					value = value*value + 1
				}
				sink.Store(value)
				balance.Store(old + 1)
				syscall.Getppid()
			}
		}()
	}
	workers.Wait()
	fmt.Println(2*rounds - balance.Load())
}
