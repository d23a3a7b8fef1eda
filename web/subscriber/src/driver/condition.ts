/** A condition variable for async functions. */
export class Condition {
  private waiters: (() => void)[] = [];

  wait(): Promise<void> {
    return new Promise((resolve) => this.waiters.push(resolve));
  }

  notifyAll(): void {
    for (const resolve of this.waiters.splice(0)) resolve();
  }
}
