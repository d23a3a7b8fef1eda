package gateway

import (
	"context"
	"errors"
	"sync"
)

const (
	// maxStreamInputBytes of one stream, and maxInputBytes of all, may wait to be published or confirmed.
	maxStreamInputBytes = 16 << 20
	maxInputBytes       = 128 << 20
	// inputOverheadBytes approximates the memory of a queued message without its subject and payload.
	inputOverheadBytes = 512
)

var errQueueFull = errors.New("too many messages wait for the stream's relays")

// taskQueue runs tasks in order. It has a goroutine only while it has tasks.
type taskQueue struct {
	mutex     sync.Mutex
	tasks     []func()
	isRunning bool
}

func (q *taskQueue) pushTask(workers *sync.WaitGroup, task func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.tasks = append(q.tasks, task); !q.isRunning {
		q.isRunning = true
		workers.Go(func() {
			for tasks := q.takeTasks(); len(tasks) > 0; tasks = q.takeTasks() {
				for index, task := range tasks {
					tasks[index] = nil
					task()
				}
			}
		})
	}
}

func (q *taskQueue) takeTasks() (tasks []func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	tasks, q.tasks = q.tasks, nil
	q.isRunning = len(tasks) > 0
	return tasks
}

// input is a message on its way into a stream.
type input struct {
	streamName string
	size       int
	publish    func() (receipt, error)
	// confirm is nil if the source expects no confirmation. It is called only after publish has succeeded.
	confirm func(receipt)
}

// inputQueues keeps each stream's messages in order, and lets no stream wait for another.
type inputQueues struct {
	mutex   sync.Mutex
	streams map[string]*streamInputs
	size    int
	// released is signaled whenever size falls.
	released chan struct{}
	workers  sync.WaitGroup
}

type streamInputs struct {
	publishing, confirming taskQueue
	size                   int
}

func newInputQueues() *inputQueues {
	return &inputQueues{streams: map[string]*streamInputs{}, released: make(chan struct{}, 1)}
}

// tryPush returns errQueueFull, or nil.
func (q *inputQueues) tryPush(next input) error {
	size := next.size + inputOverheadBytes
	q.mutex.Lock()
	defer q.mutex.Unlock()
	stream := q.streams[next.streamName]
	if stream == nil {
		stream = new(streamInputs)
	}
	// One message of any size fits into an empty queue, where it gets the publisher's error.
	if stream.size >= maxStreamInputBytes || q.size >= maxInputBytes {
		return errQueueFull
	}
	q.streams[next.streamName], stream.size, q.size = stream, stream.size+size, q.size+size
	stream.publishing.pushTask(&q.workers, func() {
		accepted, err := next.publish()
		if err != nil || next.confirm == nil {
			q.release(next.streamName, size)
			return
		}
		stream.confirming.pushTask(&q.workers, func() {
			next.confirm(accepted)
			q.release(next.streamName, size)
		})
	})
	return nil
}

// push waits for space. One goroutine may call it at a time.
func (q *inputQueues) push(ctx context.Context, next input) error {
	for q.tryPush(next) != nil {
		select {
		case <-q.released:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

func (q *inputQueues) release(streamName string, size int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	stream := q.streams[streamName]
	if stream.size, q.size = stream.size-size, q.size-size; stream.size == 0 {
		delete(q.streams, streamName)
	}
	select {
	case q.released <- struct{}{}:
	default:
	}
}
