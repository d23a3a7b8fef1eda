// Prints two messages of the stream "news", publishes a third, and then prints all three from JetStream's replay.
import { connect } from "nats";

const connection = await connect({ servers: process.argv[2], token: process.argv[3] });
const subscription = connection.subscribe("streamjury.out.news._.>", { max: 2 });
await connection.flush();
console.log("subscribed");
for await (const message of subscription) {
  console.log("live", message.subject, message.string());
}
const reply = await connection.request("streamjury.in.news._.from.node", "3", { timeout: 60_000 });
console.log("confirmed", reply.json().sequence);

const consumer = await connection.jetstream().consumers.get("streamjury", { filterSubjects: "streamjury.out.news._.>" });
for await (const message of await consumer.fetch({ max_messages: 3, expires: 60_000 })) {
  console.log("replayed", message.headers.get("Streamjury-Sequence"), message.string());
}
await connection.close();
