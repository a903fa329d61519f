// Asks fog boxes from a web page. docs/browsers.md says how to make hivewise.d.ts and a token.
import type { components, operations } from "./hivewise.js";

export type Question = operations["ask"]["parameters"]["query"];
export type Reply = components["schemas"]["Reply"];

/** Tries the boxes in turn until one replies. A refusal is a reply too. */
export async function ask(boxes: string[], token: string, question: Question): Promise<Reply> {
  const query = new URLSearchParams();
  for (const [name, value] of Object.entries(question)) {
    if (value != null) query.set(name, String(value));
  }
  for (const box of boxes) {
    const response = await fetch(`${box}/v1/ask?${query}`, {
      headers: { Authorization: `Bearer ${token}` },
      signal: AbortSignal.timeout((question.deadline_ms ?? 400) + 2000),
    }).catch(() => null);
    if (response === null || response.status >= 500) continue;
    if (response.ok) return response.json();
    throw new Error(`${response.status}: ${(await response.json()).error}`);
  }
  throw new Error("no box replied");
}
