// Usage: BUNDLE ISSUER_URL TOKEN_FILE STREAM MESSAGES_PER_S
// Prints each delivery of a subscription as one JSON line, at a limited rate.
import { readFileSync } from "node:fs";

const [bundle, issuerUrl, tokenFile, streamName, rate] = process.argv.slice(2);
const { Subscription } = await import(bundle);
const subscription = await Subscription.open({ issuerUrl, token: readFileSync(tokenFile, "utf8"), streamName });
console.log(JSON.stringify({ kind: "subscribed" }));
let messageCount = 0;
for await (const { kind, after, through } of subscription) {
  console.log(JSON.stringify({ kind, lost_count: kind === "gap" ? Number(through - after) : undefined }));
  if (++messageCount % 10 === 0) await new Promise((resolve) => setTimeout(resolve, 10_000 / rate));
}
