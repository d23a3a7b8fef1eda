// The order is that of Go's rand.New(rand.NewPCG(slot, positionCount)).Perm, on which relays and auditors rely.

const multiplier = 0x2360ed051fc65da44385df649fccf645n;
const increment = 0x5851f42d4c957f2d14057b7ef767814fn;
const outputMultiplier = 0xda942042e4dd58b5n;

/** PCG-DXSM with 128 bits of state. */
class PermutedGenerator {
  constructor(private state: bigint) {}

  /** Returns a uniform integer in [0, limit), by Lemire's method. */
  drawBelow(limit: bigint): bigint {
    if ((limit & (limit - 1n)) === 0n) return this.drawUint64() & (limit - 1n);
    for (;;) {
      const product = this.drawUint64() * limit;
      if (BigInt.asUintN(64, product) >= (1n << 64n) % limit) return product >> 64n;
    }
  }

  private drawUint64(): bigint {
    this.state = BigInt.asUintN(128, this.state * multiplier + increment);
    const high = this.state >> 64n;
    const mixed = BigInt.asUintN(64, (high ^ (high >> 32n)) * outputMultiplier);
    return BigInt.asUintN(64, (mixed ^ (mixed >> 48n)) * (this.state | 1n));
  }
}

/** Returns every relay position in the order that slot's subscriber tries them, with the primary position first. */
export function getPositionOrder(slot: bigint, positionCount: number): number[] {
  const generator = new PermutedGenerator((slot << 64n) | BigInt(positionCount));
  const order = Array.from({ length: positionCount }, (_, position) => position);
  const swapPositions = (first: number, second: number) => ([order[first], order[second]] = [order[second]!, order[first]!]);
  for (let index = positionCount - 1; index > 0; index--) swapPositions(index, Number(generator.drawBelow(BigInt(index + 1))));
  swapPositions(0, order.indexOf(Number(slot % BigInt(positionCount))));
  return order;
}
