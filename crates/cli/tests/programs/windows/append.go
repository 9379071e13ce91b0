// Four goroutines, mostly asleep, append to one slice with no lock. Prints how many items were lost.
package main

import (
	"fmt"
	"sync"
	"time"
)

func main() {
	var items []int
	var group sync.WaitGroup
	for worker := 0; worker < 4; worker++ {
		group.Add(1)
		go func() {
			defer group.Done()
			for item := 0; item < 100; item++ {
				time.Sleep(time.Millisecond)
				for range [50]int{} {
					items = append(items, item)
				}
			}
		}()
	}
	group.Wait()
	fmt.Println(4*100*50 - len(items))
}
