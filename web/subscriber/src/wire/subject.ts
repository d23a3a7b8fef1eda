import { encodeText } from "./bytes.js";

const maxSubjectSize = 255;

/** The tokens of a subject pattern. The empty Pattern matches every message. */
export type Pattern = readonly string[];

/** Parses a subject in which the token "*" matches any one token, and a last token ">" matches one or more. */
export function parsePattern(text: string): Pattern {
  const size = encodeText(text).length;
  if (size > maxSubjectSize) throw new TypeError(`subject pattern has ${size} bytes, limit is ${maxSubjectSize}`);
  const tokens = text === "" ? [] : text.split(".");
  const description = `subject pattern ${JSON.stringify(text)}`;
  for (const [index, token] of tokens.entries()) {
    if (token === "*" || (token === ">" && index === tokens.length - 1)) continue;
    if (token === "") throw new TypeError(`${description} has an empty token`);
    if (/[*>]/.test(token)) throw new TypeError(`${description}: '*' is allowed only as a whole token, and '>' only as the last token`);
    if (/[\p{White_Space}\p{Cc}\p{Cs}]/u.test(token)) throw new TypeError(`${description} has white space, a control character or a lone surrogate`);
  }
  return tokens;
}

export function matchesPattern(pattern: Pattern, subject: string): boolean {
  if (pattern.length === 0) return true;
  const tokens = subject === "" ? [] : subject.split(".");
  const hasExpectedLength = pattern.at(-1) === ">" ? tokens.length >= pattern.length : tokens.length === pattern.length;
  return hasExpectedLength && pattern.every((expected, index) => expected === "*" || expected === ">" || expected === tokens[index]);
}
