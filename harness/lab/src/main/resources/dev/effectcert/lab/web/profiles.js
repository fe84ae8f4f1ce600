import { describeError } from "./api.js";
import { createElement, createTable } from "./dom.js";

const DEFAULT_PROFILE = "certification";
/** @type {Record<string, string>} */
const PURPOSES = {
  certification: "The only one that certifies",
  thorough: "All experiments, and a small load",
  "pull-request": "The experiments that find the most bugs in a few minutes",
  quick: "A smoke test",
};

/**
 * Offers the profiles that the lab would accept, cheapest first, and says why it would refuse the others.
 * @param {ProfileOffer[]} offers
 * @returns {HTMLElement}
 */
export function createProfileChoice(offers) {
  const fitting = offers
    .flatMap(({ profile, estimate }) => (estimate ? [{ profile, ...estimate }] : []))
    .sort((left, right) => left.coreHours - right.coreHours);
  const selected = fitting.find(({ profile }) => profile === DEFAULT_PROFILE) ?? fitting[0];
  return createElement(
    "div",
    [
      fitting.length > 0 && [
        createTable(fitting, {
          Profile: (offer) =>
            createElement("label", [
              createElement("input", [], {
                type: "radio",
                name: "profile",
                value: offer.profile,
                checked: offer === selected,
              }),
              createElement("span", [offer.profile, createElement("small", PURPOSES[offer.profile])]),
            ]),
          Duration: ({ duration }) => `about ${formatDuration(duration)}`,
          Cost: ({ coreHours }) => `${coreHours.toLocaleString(undefined, { maximumSignificantDigits: 2 })} core-hours`,
          Size: ({ experimentCount }) => `about ${experimentCount.toLocaleString()} experiments`,
        }),
        createElement(
          "small",
          "These are estimates for the idle lab, from the manifest. The wait in the queue is extra.",
        ),
      ],
      offers.map(
        ({ profile, refusal }) =>
          refusal &&
          createElement("p", `The lab would refuse ${profile}. ${describeError(refusal)}`, { className: "notice" }),
      ),
    ],
    { id: "profiles" },
  );
}

/**
 * @param {HTMLElement} choice
 * @returns {string | undefined} undefined if no profile fits
 */
export function getSelectedProfile(choice) {
  return [...choice.querySelectorAll("input")].find((input) => input.checked)?.value;
}

/**
 * @param {string} duration in ISO 8601, as Java writes it
 * @returns {string}
 */
function formatDuration(duration) {
  const [, hours = 0, minutes = 0, seconds = 0] = duration.match(/^PT(?:(\d+)H)?(?:(\d+)M)?(?:([\d.]+)S)?$/) ?? [];
  const totalMinutes = Math.max(1, Math.round(Number(hours) * 60 + Number(minutes) + Number(seconds) / 60));
  return totalMinutes < 60 ? `${totalMinutes} min` : `${Math.floor(totalMinutes / 60)} h ${totalMinutes % 60} min`;
}
