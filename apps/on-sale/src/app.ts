import { app } from "roost-sdk";
import { Basket } from "./basket.js";
import { Hall } from "./hall.js";
import { Lounge } from "./lounge.js";
import { Order } from "./order.js";
import { charge, refund } from "./payments.js";
import { Room } from "./room.js";

export default app({
  classes: { room: Room, hall: Hall, order: Order, basket: Basket, lounge: Lounge },
  effects: [charge, refund],
  // The mock bank's. Put your own bank's here.
  hosts: ["127.0.0.1"],
});
